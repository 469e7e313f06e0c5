# Growth
