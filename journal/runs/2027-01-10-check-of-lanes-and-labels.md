# An independent check of the promises, with lanes and labels

Date: 2027-01-10

It found [a message that a late attempt renewed](../bugs/2027-01-10-late-attempt-renews-message.md).
