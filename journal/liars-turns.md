# Keeping liars' turns apart
