# X132 (open): a planted copy is believed if no sound one answers

- **Seen:** a file's writer, with a modified client, leaves other bytes with the blob's name, size and CRC on a third store. One real copy is lost while the other's store is down. The planted one is taken back, and counts from then on.
- **Cause:** the catalog does not record the digest (see K7), so there is nothing to compare it with.
- **Test:** `TestX132APlantedCopyIsNotBelievedWhileTheSoundOnesAreAway`, marked.
- **Not tried:** the digest in blobs' records, which is a new format. Refusing such copies instead would cost honest files their last one.
