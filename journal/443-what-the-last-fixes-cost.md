# 443. What the last fixes cost

*2027-01-10.* Release 0.3.0 (39cf0818) and bef920e9 ran in turn, the older first, three times each, on an otherwise idle virtual machine of 32 cores (AMD EPYC). Its host was shared.
The cases are those of [434](434-what-0.4.0-costs.md), without SQLite. Runs are in order.

| | 0.3.0 | bef920e9 | medians, new over old |
|---|---|---|--:|
| processors waited for the host, s | 24, 19, 25 | 14, 29, 41 | |
| small file, trips: near | 1.37, 1.31, 1.40 | 1.41, 1.41, 1.39 | 1.03 |
| far | 1.32, 1.31, 1.34 | 1.40, 1.37, 1.37 | 1.04 |
| centre | 1.89, 1.86, 1.90 | 1.93, 1.89, 1.89 | 1.00 |
| 256 KiB: near | 2.98, 2.78, 2.93 | 2.90, 2.88, 2.86 | 0.98 |
| far | 1.84, 1.72, 1.85 | 1.82, 1.80, 1.80 | 0.98 |
| centre | 2.93, 2.76, 2.85 | 2.85, 2.83, 2.85 | 1.00 |
| 2 MiB: near | 4.53, 3.62, 4.15 | 3.80, 3.84, 3.85 | 0.93 |
| far | 3.90, 2.54, 2.81 | 2.66, 2.65, 2.61 | 0.94 |
| centre | 4.69, 3.53, 3.87 | 3.71, 3.71, 3.70 | 0.96 |
| flat out, files a second: own directories | 13,849, 15,966, 14,501 | 10,631, 10,501, 9,926 | 0.72 |
| shared | 10,118, 10,539, 11,106 | 9,156, 9,088, 8,808 | 0.86 |
| small files read a second: first | 1,242, 1,318, 1,152 | 600, 599, 614 | 0.48 |
| again | 2,133, 2,144, 1,868 | 1,049, 1,004, 1,036 | 0.49 |
| stream, MB/s: write | 344, 704, 679 | 658, 621, 679 | 0.97 |
| first read | 847, 842, 1,058 | 991, 966, 906 | 1.14 |
| again by 4 KiB | 110, 117, 95 | 133, 134, 98 | 1.21 |

The new code's own rates are those of 434 or better, so these cases show no cost from the fixes since.

**Not timed:** narrow links (X4111, X4250), exclusive locks (X4225), copies of trees (X4281), rollbacks (X4300), outages and repair (X4233).

## Checks

- **A whole run of CI on 0317a1d0** failed two tests. One was the test's fault ([X4201](bugs/X4201-a-test-takes-an-old-fault-for-a-new-one.md)), and one was a loss ([X4202](bugs/X4202-a-removal-counts-on-a-dead-store.md)).
- **A whole run on bc5afdc8** failed on a new seed ([X4204](bugs/X4204-a-save-takes-a-minute-on-a-narrow-link.md)), and in the table of faults ([X4205](bugs/X4205-a-failover-delays-the-drop-of-a-storeless-site.md)). Both are open.
- **The promises,** by the checker of [435](435-the-core-under-ordinary-users.md), on new seeds: 22,421 calls and 17 episodes of faults on 6f7e325f, and 36,086 and 18 on efe893c6. It found no breach.
  On bc5afdc8, after the last fix, it judged 30,078 calls and 19 episodes. No file was lost or wrong, but it flagged one answer: [X4203](bugs/X4203-a-project-is-briefly-over-its-quota.md).
- **The 147 scripts of the bugs that were known on 0.3.0,** on 6f7e325f: 142 are right. Z3, Z5, Z8, Z11 and U7 are open.

## Why rollbacks took so many fixes

X4210's fix confirmed the files that the tester had shown. Each later tester found another way for a file to come back unconfirmed (X4212, X4300, X4312, X4320, X4330), or a harm of confirming (X4301, X4322, X4341).
The client infers what was put back, while the gate of [331](331-one-gate-for-confirmations.md) sees only one change at a time. Confirming the whole tree would be one rule, but X4341 shows its price: a rollback would fail over files that it never touched.
