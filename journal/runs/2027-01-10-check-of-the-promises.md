# An independent check of the promises under cluster version 4

Date: 2027-01-10
