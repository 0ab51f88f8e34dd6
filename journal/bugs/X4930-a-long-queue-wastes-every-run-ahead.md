# X4930. A long queue wastes every run ahead

- **Found by:** 8,448 writers of small files [on 41 machines](../680-where-the-time-goes-in-0.5.0.md).
- **Showed,** in two runs of four: the rate fell from about 28,000 saves a second to 11,000, and stayed there for 3 and 6 s, until the load ended. In four of those seconds 75,729 runs ahead were repeated, and 346 stood. No save failed.
- **Cause,** inferred from the counters and the code: a run ahead is thrown away once it is `namespace.MaxEarly` old, which is 250 ms. A queue that long therefore makes each change dearer, and so stays long: 8,448 requests at 19,000 a second wait 440 ms.
  There were also 1.7 requests for each file, and in the three slower runs an `open` took 57 to 130 ms on average. Why was not traced.
- **Fix:** [only the changes near their lanes' heads are run ahead](../720-running-ahead-near-the-head.md). On one machine a long queue repeated two thirds of its runs, and now repeats almost none.
- **Test:** `TestX4930...` in `meta/primary`.
