# X4484. A test leaves a longer backlog than it means to

- **Found by:** the first whole run of the new CI, in `TestX4401...`, which was new that day.
- **Showed:** the other mount's listing got `EBUSY` after a minute, behind a backlog that should have taken 16 s.
- **Cause:** the test's. Its warm-up is written behind too, and up to a quarter of a second of it was still unsent when the path collapsed to 1 KiB/s. The bytes flowed for the whole minute, so the refusal was right.
  A quicker machine leaves more. Twelve copies that started together on eight cores all passed, and of twelve that each had two cores for the warm-up, nine failed.
- **Fix:** the set-up syncs before the path collapses. The same twelve then all passed, in 23 s each. [445](../445-a-check-of-the-new-ci.md) has the check.
- **Lesson:** a test can need a slow machine as well as a quick one. It had been tried beside busy loops, but not ten times in a lane, as `.ci/check` does.
