# KJ35. A read fails because its store cannot date the grant

It was reproduced, and is open as [X3822](X3822-a-store-cannot-date-a-grant.md).
