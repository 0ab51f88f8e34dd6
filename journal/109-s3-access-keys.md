# 109. S3: access keys, and one binary

*2027-01-05.*

**Problem.** S3 signs requests with a shared secret, so whoever can check a signature can forge one. An S3 server normally holds every user's
secret. A gateway faces the internet, and until now a stolen one gave away only the users who had come through it.

| option | a stolen gateway can be |
|---|---|
| It holds the table of keys, or an administrator's credential | everyone |
| It asks a metadata server for a key's secret by its id | anyone whose id is known, and ids are in every presigned link |
| Secrets are derived from the seal key | as above, and so can a stolen store |
| A metadata server checks every request | those who came through it; but signed chunks of a body cannot wait for that |
| **It shows one signed request, and gets that day's signing key and a short-lived certificate** | those who came through it in the last eight days, until their keys are revoked |

The last was built. Eight days is the week of a presigned link, and a day for clocks. The certificate names the key, and servers look the key up at
each request, so a revocation needs no message to the gateways. A key remembers the credential that made it, and has its scopes and dies with it.
Otherwise a narrow token, or a stolen credential, could be turned into a wide and lasting one.

**versitygw** does the protocol: signatures, chunked bodies, checksums, XML. Three things were not as expected. It asks for a signing key without showing the
request, so we check each signature once before it does. It keeps its listener to itself, with no time limits, so we take its routes by reflection.
And its readers turn a body that breaks off into an ordinary end, so we count the bytes.

**One binary.** Built with and without it, `twinfs` is 69 MB and 56 MB, and `twinfs version` takes 35 ms and 22 ms on a busy machine, and 54 MB and
42 MB of memory. Its packages take about a minute of processor time to compile, once, whichever binary they are in. A second binary would save each
command those 13 ms. But `twinfs up` could then start an S3 gateway only if it found that binary, or a Go toolchain and the source, and a grid would
lack one according to how twinfs had been copied there. So there is one.
