# Retiring a protocol

Release 0.2.0 speaks protocols 4 and 5. Its successor speaks 5 and 6, and changes several formats and rules in ways that 0.2.0 would misread.
Until now each such change had its own way of living beside the older release. They now all wait behind one gate (`internal/base/gate`).
