# KJ54. A close is refused because another has split the file

It was reproduced, and is open as [X3827](X3827-a-split-file-refuses-a-close.md).
