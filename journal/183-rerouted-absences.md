# 183. An absence in which links changed

## The problem

[The safety net](140-the-safety-net.md) looked for a change in a file and in the directories above it. A path can come to lead to another file with neither, if a symbolic link on the way changes ([X1662](bugs/X1662-a-symbolic-link-changed-during-a-cut.md)).

## Options

All were reasoned, and only the last was built.

| option | outcome |
|---|---|
| Look at the links that the change says it followed | The narrowest, but it misses `cd latest; rm f`, and any program that calls `realpath` first. The process that removes never saw the link |
| Mark a new link's target | The primary cannot resolve an absolute one. A moved directory changes what all its relative links lead to |
| Keep everything during every absence, and the day after | Right, but every restart of a server would do that |
| Store the time of the last change of a link, at most twice a minute | Right, even across a restart. But a whole grid would write for the net |
| **Mark an absence in which a link got a name or a directory moved; keep everything for those** | Chosen |

An absence is noted some seconds after it begins. For those, the primary keeps the time of the last such change in memory.

## Costs

- In a whole grid, making or moving a link, or moving a directory, reads one more key, which is absent. Nothing more is written. Other changes do nothing new.
- After a marked absence, every file that was there by its end is kept if it is removed or overwritten within a day. **On a busy grid most absences will be marked,** restarts included, as one `ln -s` by anyone is enough.
  Those files fitted in their owner's quota, which is also the net's bound, so they seldom push out what was really missed. At a site that is short of room they can.

## What it leaves

The memory was lost if the primary restarted just then: [X1762](bugs/X1762-a-restart-forgets-a-changed-link.md). So the fourth option has replaced it. To forbid a whole grid one small key was the wrong call.
