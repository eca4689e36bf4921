# Where the time goes

## The question for many machines

The main job had never run at its full size on real peers: 800 online with 400M parameters need 1.5 TB of memory, and one machine holds about fifty. A hundred real peers closed 175 epochs an hour where the simulator
closed 214, and we had only guesses why. **With 800, how long does an epoch take, in which step is the time lost, and are machines busy, in a long tail, or waiting?**
