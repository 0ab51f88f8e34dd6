# W6. A digest that came as a trailer was ignored

- **Found by** independent testing of the gateways.
- **Showed.** A damaged body replaced a good file.
- **Cause.** Only headers were read.
- **Fix.** Trailers are checked at the end of a `PUT` or a pull. S3 refuses `x-amz-trailer` on a body that can have none.
- **Test.** `TestW6...` in `test/access`.
- **Cost.** A body that announces a trailer is hashed by all six algorithms.
