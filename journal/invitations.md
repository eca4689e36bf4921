# Invitations: who gets a connection

Until e2e6bb8, whoever knew a run's charter and an address could join it. What is defended now, and what is not, is in
[docs/threat-model.md](../docs/threat-model.md). The options below that lost were reasoned about and not built.

## What an invitation is

| option | why not |
| --- | --- |
| one secret for the whole run (libp2p's pnet, or a Noise prologue) | nobody can be expelled, and a wrong secret looks like a broken network |
| a signed token that peers show | whoever is shown it can use it |
| the organiser signs each peer's key | the volunteer must send a key first, and again for each machine |

So an invitation holds a secret key of its own, which signs a pass for each machine's key, and a revocation names the
invitation. One invitation serves all of a volunteer's machines, since people will try that anyway. The price is that one
volunteer can be any number of peers. A limit would need all peers to agree on a count.

The secret is derived from the organiser's key and the name. So inviting a name twice gives the same volunteer, which is
how an invitation gets fresh addresses.

## Where it is checked

The hello was the obvious place, but Kademlia's streams run beside it, and so would those of any behaviour added later.
The check sits between Noise and yamux instead. Done plainly, that costs a round trip, so the dialler does not wait: it
may write, and its reads are held back until the listener's pass has been judged.

    cargo test -p swarmstep-node a_long_fast_path -- --ignored --nocapture

| | round trips to the first message, after TCP's |
| --- | --- |
| without admission ([transport](transport.md)) | 2.6 |
| with it, three runs | 2.59, 2.59, 2.63 |

**What we got wrong.** At first the dialler's hello went out at once too. The test with a stolen pass failed: an honest
peer dialled the thief, who read the hello and learnt from it that it could be dialled. The hello now waits for the
listener's. No message waits any longer for that, but a call-back proves an address one round trip later.

Somebody has to show a pass first, and it is the dialler, so that scanning ports yields no names.

## Names and revocations

Seals name peer keys. A pass is about 270 bytes, too much to put in every seal for each of 800 contributors, and flooding
passes would have every peer check every other's at start-up. So a peer keeps the passes that it is shown, and one that
wants a name asks three of its connections, ever more rarely while nothing comes of it. A name can be late, or be lost
with everybody who had met that peer.

Revocations are few and must reach everybody, so they are flooded. They stay out of the seals, which a branch could drop.
