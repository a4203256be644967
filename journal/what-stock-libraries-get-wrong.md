# What stock libraries get wrong
