# 444. A dependable CI
