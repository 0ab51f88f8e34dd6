# G12. `copy_hosts` admitted another domain

- **Found by** the review of 0f0cbb5.
- **Showed.** `files.example` admitted a host with U+0130 for its "i".
- **Cause.** `strings.ToLower` folds that letter to "i", and IDNA does not.
- **Fix.** A host that is not ASCII is refused.
- **Test.** `TestG12...` in `internal/base/config`.
- **Cost.** An international name must be given in its `xn--` form.
