# 182. Auditing the changes since release 0.2.0

[The audit](../test/audit/README.md) was extended to the promises that these changes added, PR92 to PR110 in [its list](../test/audit/PROMISES.md), and run on new seeds. Its author wrote none of the changes.
