package client

// ChangeByName lets a test act between a change's look-up and its request.
var ChangeByName = (*Dir).changeByName
