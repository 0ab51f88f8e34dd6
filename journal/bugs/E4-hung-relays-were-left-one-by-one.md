# E4. When both relays hung, programs got errors though the direct route was open

- **Found by:** independent testing of outages.
- **Showed:** `EROFS` after 6.7 s.
- **Cause:** a client that left one relay waited as long again for the other.
- **Fix:** a relay that has not been heard during that silence is left with the first.
- **Test:** `TestE4RelaysThatHangTogetherAreLeftTogether`.
