# Figures without the governor
