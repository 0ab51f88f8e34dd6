# 437. A limper keeps its own count

*2027-01-10.*

## The problem
`meta-limps` failed once in CI ([X4113](bugs/X4113-a-limping-primary-is-left-out-late.md)). Under the race detector, with two grids and ten busy loops on four cores, it failed twice in two runs.
A trace of the primary's counts showed the same each time. The count rose to about 3 s of the 5 s needed. The limper then got too little done in one of its 0.1 s turns, missed a lease, and was dropped as silent.
A server that is not awaited has a count of zero, so it was never found to limp. The status called it `catching-up` or `cut-off`, and it rejoined at its first longer turn.

I had suspected the flag of overload, and the rule that the others be steady. Neither held the verdict up in these traces, so both stay. CI's own logs cannot say.

## Options
- **Handing the primary's count to the next one.** That covers a failover, but not a drop, and a silent primary hands over nothing.
- **Timing servers that are out.** One that is catching up is rightly behind.
- **Using the count of pauses that a server already keeps.** That takes any gap of 60 ms, so a follower that merely waits for a processor could be dropped.
- **Chosen:** a second count, of gaps of 0.4 s or more. It belongs to the process, so it outlasts every change of role. When it is full the server gossips `halting`, and the primary judges as before: only if the others are steady.

Time spent running pays that count back at a quarter of the rate. In CI the stops came up to 2.4 s apart, which at the full rate adds up to nothing. That also ends [X3823](bugs/X3823-a-part-time-limper-is-kept.md).
A server whose own count is half full is not steady, so freezes of a whole machine drop nobody.
At first an overloaded server counted no freeze for that purpose either, and so passed for steady: [X4240](bugs/X4240-overloaded-servers-passed-for-steady.md).

## Results
With twelve busy loops and `GOMAXPROCS=32`, six episodes of six passed. Four of them struck the primary, which each time lost its office before any verdict. The verdict came after 5 to 8 s.

## Costs and limits
- One new field in the gossip. The last release ignores it, and is judged as before.
- A server that alone freezes for over a fifth of the time is now left out, where half was needed.
- A limper that is then cut off from the primary is shown as `slow` for 10 s more.
- A server that says it is overloaded is still kept.
