# G3: a replaced server's key still makes administrators

- **Found by** the review of 0f0cbb5.
- **Showed:** after `twinfs node replace`, whoever had the old credential signed a short-lived certificate for an administrator, and read and deleted any file.
- **Cause:** only the holder of a certificate was screened, and not its signer.
- **Fix:** `Screen` judges the signer too, at the handshake and each second on open connections.
- **Test:** `TestG3AReplacedServersKeyVouchesForNobody`.
- **Cost:** honest clients whose certificate that server had signed are disconnected, and redeem their proofs again.
