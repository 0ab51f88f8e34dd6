# KJ39. A server that limps for part of the time is kept

It was reproduced, and is [X3823](X3823-a-part-time-limper-is-kept.md).
