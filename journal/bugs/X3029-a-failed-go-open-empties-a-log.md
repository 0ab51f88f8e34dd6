# X3029. Go's `OpenFile` with `O_TRUNC` and `O_APPEND` fails without `ErrUnknownOutcome`, and empties the file

- **Found by:** independent testing of the Go package.
- **Class:** wrong answer.
- **Promise:** `ErrUnknownOutcome` marks every save that may have happened.
- **Showed:** when its context ended during the truncation, the call gave `ErrUnreachable`, or only the cancellation. The file was emptied all the same. `Truncate` reports the doubt.
- **Cause:** `openAt` and `create` in `client/file.go` do not pass the error through `saveOutcome`, though this open saves. So the call also does not wait until its change can no longer begin.
- **Fix:** such an open reports the doubt as `Truncate` does.
- **Test:** `TestX3029...` in `client`.
