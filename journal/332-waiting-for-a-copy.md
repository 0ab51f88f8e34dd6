# Waiting for a copy

A save that waited for a copy gave up too soon (Y21, Y31), waited behind the catch-up (Y30), and stopped its mount (Y34). The options that were not chosen were only reasoned.

**Patience** counts from the end of the first try that made nothing, and the file is looked at before giving up. It stays 5 s for a change that is not committed: its client makes eight rounds,
so a longer one would hang a file with no copy in reach for many minutes. A committed change has no second round, so the gate repeats its attempt for as long as dropping a site can take.

**Urgency.** The background copy of a large blob is called off, and begun again. Raising its priority in flight would spare up to one blob's bytes, but needs a new order to stores, and a change of class in the pacer.

**The low-water mark.** A primary keeps the outcomes of 131,072 changes above a session's mark, and the waiting save held that mark.

| option | |
|---|---|
| Refuse the save, and have it sent again under a new number | No use once it is committed, and each kind of caller would need the loop |
| A larger window | It only moves the limit |
| Let the mark pass a few named changes | Chosen. It serves any slow change |

A change is set aside once half a window has overtaken it, so ordinary requests carry no list. The primary keeps the intersection of what requests say, so none can bring back a forgotten number.
With more than 512 such changes at once, or before an upgrade is finished, the mark is held as before.
