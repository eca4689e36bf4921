# Real peers at 400M

The step at the owners, the fitted codes and QUIC had only been simulated at full size.

**The question for many machines.** One machine holds about fifteen such peers, which is one group: no second level of
several sums, no draft that spreads through a hundred peers, and a few owners with all of Muon's work. With 100 online, each
on a machine of its own and with packets of 1,500 bytes, is the simulator's rate within 10% of the real one, and in which
stage of the round do they differ?

**The second question.** The first run was 13% slower than the simulator, mostly in uploads by QUIC. Two faults of its
controller were then found in paused time. A shared machine's delays look like queues, so it cannot say whether those
were the cause. Do the fixes close the gap, and what does each piece of arithmetic take on four idle cores?

**The third question.** The round now overlaps its steps, and relies on forecasts of uploads that the simulator makes
nearly exact. Does that hold with real QUIC and the codec `factored`, and do the promises hold when the round's leader, a
keeper or a group's owner dies in mid-round?

**The fourth.** That run was a third slower than the simulator, and its fibre owners were short of cores, which they share
with the tunnels between the machines. Is the gap still there if they have eight cores, and by TCP?

**The fifth.** Most of the remaining loss came with owners that were replaced though sound. Does a longer doubt end that?
