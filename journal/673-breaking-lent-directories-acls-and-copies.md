# 673. Breaking lent directories, short ACLs and copies through a mount
