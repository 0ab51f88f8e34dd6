# 149. Only a writer's own call drops its bytes

## The problem

A save that failed dropped its edits, whoever had begun it. So each new reason to save was a new way to lose another program's bytes: a read (X1098), an unlock (X1400, X1401), a rename, or another machine's write.
Each was met with a way to avoid the save. Saves in the background ([151](151-background-saves.md)) would have made every cut of six seconds fail every open log.

## The rule

A dirty set has a *demand*: a timer's, a bystander's or a writer's (`saveplan.Judge`). A failure drops the bytes only under a writer's, or if no attempt could ever succeed.
Otherwise the set stays frozen, later writes gather behind it, whoever waits gets the error, and the save is tried again: each second in a cut, and otherwise after a pause that doubles up to a minute.

- **An unknown outcome** must not be sent again as a new request, or an append would land twice. So the router keeps the request pending (`metaclient.Outlast`), and sends it to the next primary under the same number.
  It gives up its place in the window, so that other changes are still refused at once. If the session has ended by then, the bytes are dropped.
- **A recall** whose save fails lets the lease lapse. The other machine goes on, and the kept bytes can be saved wherever it changes nothing.
- **An unlock** keeps the lock while bytes that were written under it are kept for a cut. At a quota it fails, and lets go.
- **A truncation** first saves others' bytes. If those have no room they are dropped, since `> log` is how a user gets under a quota. Their writer is told, as a local disk would have told it at the write.

## Options

All were reasoned, and only the last was built.

| option | why not |
|---|---|
| Probe with a commit that does nothing before an unasked save (X1400's fix) | A cut can begin after the probe. It cost a commit, and is deleted. |
| Put a failed set back, merged with the writes made since | Each attempt seals a buffer and adds layers, so a long outage would outgrow one save. It is also impossible while the outcome is unknown. |
| Count each lease's saves at the primary, so that a new request is recognised | It changes a stored format, to do what the table of outcomes does already. |
| Keep the set frozen, and the request pending | Chosen. |

## What it leaves

These were still dropped by a call that is not their writer's, until [200](200-kept-stores-and-creations.md). Their writer's `close` or `fsync` reports it.

- Stores through a mapping, once the kernel has written them back, if a read or a recall begins their save and that fails.
- The bytes of a new file whose creation or attributes were answered under a hold and are still uncommitted, which is for a tenth of a second. Other machines wait for that outcome.
- A request that is sent again after a cut, and then refused. A cut-off site may have shown it, so the router calls its outcome unknown (X535).

## Measured

A cut met 200 logs whose timers were spread out (`TestX1401Logs...`). None lost or repeated a line. With the router's part switched off, 10 of them failed at `close`.
