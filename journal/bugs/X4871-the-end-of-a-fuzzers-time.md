# X4871. The end of a fuzzer's time passed for a finding

- **Found by:** `.ci/hunt`, in `FuzzUnpack`, on busy cores.
- **Showed:** "context deadline exceeded" at the end of `-fuzztime`, with no failing input.
- **Cause:** [a race in Go's fuzzer](https://go.dev/issue/75804), which Go 1.27 mends. twinfs is not at fault.
- **Fix:** the hunt passes over that message when no input was saved.
